"""Uses each Python client with its default options. Usage: python_clients.py FUNCTION URL"""

import asyncio
import sys
from datetime import datetime, timezone

COLUMN_NAMES = ["ts", "object_id", "response_bytes", "customer", "latency"]


def assert_equal(expected, actual):
    assert actual == expected, f"expected {expected!r}, received {actual!r}"


def check_sqlalchemy(url):
    import pandas
    import sqlalchemy

    for driver in ["psycopg2", "psycopg"]:
        engine = sqlalchemy.create_engine(url.replace("postgresql:", f"postgresql+{driver}:"))
        frame = pandas.read_sql("SELECT customer, count(*) AS n, min(ts) FROM public.requests GROUP BY 1 ORDER BY 1", engine)
        assert_equal({"acme": 2, "globex": 1}, dict(zip(frame.customer, frame.n)))
        assert_equal(datetime(2021, 9, 5, 3, 30, tzinfo=timezone.utc), frame["min"][0])
        query = sqlalchemy.text("SELECT mode(object_id) FROM requests WHERE customer = :customer")
        assert_equal("/é", pandas.read_sql(query, engine, params={"customer": "globex"})["mode"][0])
        frame = pandas.read_sql("requests", engine)
        assert_equal((COLUMN_NAMES, 3), (list(frame.columns), len(frame)))

        inspector = sqlalchemy.inspect(engine)
        assert_equal(["Mixed Case", "requests"], sorted(inspector.get_table_names()))
        assert_equal(COLUMN_NAMES, [column["name"] for column in inspector.get_columns("requests")])
        assert_equal(["VARCHAR(8)", "INET"], [str(column["type"]) for column in inspector.get_columns("Mixed Case")])
        table = sqlalchemy.Table("requests", sqlalchemy.MetaData(), autoload_with=engine)
        assert_equal(1.5, pandas.read_sql(sqlalchemy.select(sqlalchemy.func.max(table.c.latency)), engine).iloc[0, 0])


def check_asyncpg(url):
    import asyncpg

    async def run():
        async with asyncpg.create_pool(url) as pool:
            query = "SELECT count(*) FROM requests WHERE customer = $1 AND ts >= $2"
            start = datetime(2021, 9, 5, 4, tzinfo=timezone.utc)
            # There are more queries than connections, so the pool resets and reuses them.
            assert_equal([1] * 30, await asyncio.gather(*(pool.fetchval(query, "acme", start) for _ in range(30))))
            assert_equal(3, await pool.fetchval("SELECT count(*) FROM requests WHERE customer = ANY($1)", ["acme", "globex"]))
            assert_equal([0.25, 1.5], await pool.fetchval("SELECT percentile_disc(ARRAY[0.5, 1]) WITHIN GROUP (ORDER BY latency) FROM requests"))
            async with pool.acquire() as connection, connection.transaction(readonly=True):
                rows = [row["customer"] async for row in connection.cursor("SELECT customer FROM requests GROUP BY 1 ORDER BY 1", prefetch=1)]
                assert_equal(["acme", "globex"], rows)

    asyncio.run(run())


globals()[sys.argv[1]](sys.argv[2])
