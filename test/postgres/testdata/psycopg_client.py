"""Checks that TestClients runs through psycopg. Arguments: function name, connection string."""

import sys
import threading
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

import psycopg


def assert_equal(expected, actual):
    assert expected == actual, f"expected {expected!r}, actual {actual!r}"


def check_queries(connection):
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    earliest = datetime(2021, 9, 5, 3, 30, tzinfo=timezone.utc)
    query = (
        "SELECT customer, sum(response_bytes), min(ts), percentile_disc(%s) WITHIN GROUP (ORDER BY latency) FROM requests"
        " WHERE ts > %s - %s AND customer = ANY(%s) AND response_bytes >= %s AND latency < %s GROUP BY 1 LIMIT %s"
    )
    parameters = (0.95, earliest, timedelta(minutes=5), ["acme", "it's"], 10, Decimal("1.75"), 5)
    # The sixth execution switches to a named prepared statement.
    for is_binary in [False, True] * 4:
        rows = connection.execute(query, parameters, binary=is_binary).fetchall()
        assert_equal([("acme", Decimal(2**63 + 9), earliest, 1.5)], rows)
    assert_equal(8, len(notices))

    try:
        connection.execute("SELECT bit_or(status) FROM requests")
        raise AssertionError("expected FeatureNotSupported")
    except psycopg.errors.FeatureNotSupported:
        connection.rollback()

    snapshot = notices[0].split()[0].removeprefix("snapshot=")
    connection.execute(f"SET TIME ZONE 'America/Santiago'; SET shardstat.snapshot = {snapshot}")
    for day in [date(2021, 9, 5), datetime(2021, 9, 5), "2021-09-05"]:
        assert_equal((2,), connection.execute("SELECT count(*) FROM requests WHERE ts >= %s", (day,)).fetchone())
    assert notices[-1].startswith(f"snapshot={snapshot} "), notices
    assert_equal("America/Santiago", str(connection.info.timezone))


def check_cancellation(connection):
    connection.autocommit = True
    is_finished = threading.Event()

    def cancel_until_finished():
        while not is_finished.wait(0.05):
            connection.cancel()

    canceller = threading.Thread(target=cancel_until_finished)
    canceller.start()
    try:
        connection.execute("SELECT max(latency) FROM requests")
        raise AssertionError("expected QueryCanceled")
    except psycopg.errors.QueryCanceled as error:
        assert "cancel" in str(error), error
    finally:
        is_finished.set()
        canceller.join()
    assert_equal((1,), connection.execute("SELECT 1").fetchone())


with psycopg.connect(sys.argv[2]) as opened:
    globals()[sys.argv[1]](opened)
