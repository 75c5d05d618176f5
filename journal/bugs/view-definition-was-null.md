# `pg_get_viewdef` returned NULL for every view

- **Found by:** a model user.
- **How it showed:** psql's `\d+ invoices` printed an empty definition, and SQLAlchemy's `get_view_definition` raised an error.
- **Cause:** The function was still the constant from before there were views.
- **Fix:** It looks the view up among the relations that the token may see.
- **Test:** `TestViewDefinitionFunctionReturnsTheQuery`.
- **Cost:** None.
