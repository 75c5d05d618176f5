package pgcatalog

import (
	"iter"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

var catalogRelations = map[string]relation{
	"pg_namespace": {"oid:oid nspname nspowner:oid nspacl:text[]", listFixedRows(
		row{"oid": catalogSchemaOID, "nspname": "pg_catalog", "nspowner": ownerOID},
		row{"oid": publicSchemaOID, "nspname": "public", "nspowner": ownerOID},
		row{"oid": informationOID, "nspname": "information_schema", "nspowner": ownerOID},
	)},
	"pg_class": {
		"oid:oid relname relnamespace:oid reltype:oid reloftype:oid relowner:oid relam:oid reltablespace:oid relpages:int4 reltuples:int8 " +
			"reltoastrelid:oid relhasindex:bool relisshared:bool relpersistence relkind relnatts:int2 relchecks:int2 relhasrules:bool " +
			"relhastriggers:bool relhassubclass:bool relrowsecurity:bool relforcerowsecurity:bool relispopulated:bool relreplident " +
			"relispartition:bool relacl:text[] reloptions:text[] relpartbound?",
		listPerTable(func(table *schema.Table) row {
			return row{
				"oid": getTableOID(table), "relname": table.Name, "relnamespace": publicSchemaOID, "relowner": ownerOID, "relam": accessMethodOID,
				"reltuples": -1, "relpersistence": "p", "relkind": chooseByKind(table, "r", "v"),
				"relnatts": len(table.Columns), "relispopulated": true, "relreplident": "d",
			}
		}),
	},
	"pg_attribute": {
		"attrelid:oid attname atttypid:oid attstattarget:int4? attlen:int2 attnum:int2 attndims:int4 atttypmod:int4 attstorage attcompression " +
			"attnotnull:bool atthasdef:bool attidentity attgenerated attisdropped:bool attislocal:bool attinhcount:int4 attcollation:oid " +
			"attacl:text[] attoptions:text[] attfdwoptions:text[]",
		listPerColumn(describeAttribute),
	},
	"pg_attrdef": {"oid:oid adrelid:oid adnum:int2 adbin", listPerColumn(func(table *schema.Table, column schema.Column, position int) row {
		if column.GeneratedAs == "" {
			return nil
		}
		return row{"adrelid": getTableOID(table), "adnum": position, "adbin": column.GeneratedAs}
	})},
	"pg_type": {
		"oid:oid typname typnamespace:oid typowner:oid typlen:int2 typbyval:bool typtype typcategory typisdefined:bool typdelim typrelid:oid " +
			"typelem:oid typarray:oid typinput typstorage typnotnull:bool typbasetype:oid typtypmod:int4 typndims:int4 typcollation:oid typdefault?",
		listTypeRows,
	},
	"pg_tables": {"schemaname tablename tableowner tablespace? hasindexes:bool hasrules:bool hastriggers:bool rowsecurity:bool",
		listPerTable(func(table *schema.Table) row {
			return chooseByKind(table, row{"schemaname": "public", "tablename": table.Name, "tableowner": databaseAndUser}, nil)
		})},
	"pg_database": {
		"oid:oid datname datdba:oid encoding:int4 datlocprovider datistemplate:bool datallowconn:bool datcollate datctype daticulocale? datacl:text[]",
		listFixedRows(row{
			"oid": 1, "datname": databaseAndUser, "datdba": ownerOID, "encoding": 6, "datlocprovider": "c", "datallowconn": true, "datcollate": "C", "datctype": "C",
		}),
	},
	"pg_stat_activity": {"datname pid:int4 usename", listActivityRows},
	"pg_roles":         {"oid:oid rolname rolsuper:bool rolcanlogin:bool", listFixedRows(row{"oid": ownerOID, "rolname": databaseAndUser, "rolcanlogin": true})},
	"pg_user":          {"usename usesysid:oid usesuper:bool", listFixedRows(row{"usename": databaseAndUser, "usesysid": ownerOID})},
	"pg_am":            {"oid:oid amname amtype", listFixedRows(row{"oid": accessMethodOID, "amname": "columnar", "amtype": "t"})},
	"pg_collation":     {"oid:oid collname collnamespace:oid", listFixedRows(row{"oid": defaultCollation, "collname": "default", "collnamespace": catalogSchemaOID})},
	"pg_settings":      {"name setting", listSettingRows},

	"pg_constraint": {columns: "oid:oid conname connamespace:oid contype condeferrable:bool condeferred:bool convalidated:bool conrelid:oid " +
		"contypid:oid conindid:oid conparentid:oid connoinherit:bool conislocal:bool coninhcount:int4 " +
		"conenforced:bool conperiod:bool confrelid:oid confupdtype confdeltype confmatchtype conkey:int2[] confkey:int2[] conbin?"},
	"pg_index": {columns: "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool indnullsnotdistinct:bool indisprimary:bool " +
		"indisexclusion:bool indisclustered:bool indisvalid:bool indisreplident:bool indkey:int2[] indclass:oid[] indoption:int2[] indexprs? indpred?"},
	"pg_depend":                {columns: "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid refobjsubid:int4 deptype"},
	"pg_description":           {columns: "objoid:oid classoid:oid objsubid:int4 description"},
	"pg_enum":                  {columns: "oid:oid enumtypid:oid enumsortorder:float4 enumlabel"},
	"pg_extension":             {columns: "oid:oid extname extnamespace:oid extversion"},
	"pg_indexes":               {columns: "schemaname tablename indexname tablespace indexdef"},
	"pg_inherits":              {columns: "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool"},
	"pg_matviews":              {columns: "schemaname matviewname matviewowner definition"},
	"pg_opclass":               {columns: "oid:oid opcname opcdefault:bool"},
	"pg_policy":                {columns: "oid:oid polname polrelid:oid polcmd polpermissive:bool polroles:oid[] polqual? polwithcheck?"},
	"pg_proc":                  {columns: "oid:oid proname pronamespace:oid prokind prorettype:oid"},
	"pg_publication":           {columns: "oid:oid pubname puballtables:bool"},
	"pg_publication_namespace": {columns: "oid:oid pnpubid:oid pnnspid:oid"},
	"pg_publication_rel":       {columns: "oid:oid prpubid:oid prrelid:oid prqual? prattrs:int2[]"},
	"pg_range":                 {columns: "rngtypid:oid rngsubtype:oid rngmultitypid:oid"},
	"pg_sequence":              {columns: "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 seqcache:int8 seqcycle:bool"},
	"pg_statistic_ext":         {columns: "oid:oid stxrelid:oid stxname stxnamespace:oid stxstattarget:int4 stxkeys:int2[] stxkind:text[]"},
	"pg_tablespace":            {columns: "oid:oid spcname"},
	"pg_trigger":               {columns: "oid:oid tgrelid:oid tgname tgenabled tgisinternal:bool"},
	"pg_views": {"schemaname viewname viewowner definition", listPerTable(func(table *schema.Table) row {
		return chooseByKind(table, nil, row{"schemaname": "public", "viewname": table.Name, "viewowner": databaseAndUser, "definition": table.ViewQuery})
	})},
}

func chooseByKind[Choice any](table *schema.Table, forTable, forView Choice) Choice {
	if table.ViewQuery != "" {
		return forView
	}
	return forTable
}

func describeAttribute(table *schema.Table, column schema.Column, position int) row {
	described := row{
		"attrelid": getTableOID(table), "attname": column.Name, "atttypid": int(GetTypeOID(column.Type)), "attlen": int(GetTypeSize(column.Type)),
		"attnum": position, "atttypmod": getTypeModifier(column), "attstorage": "p", "attislocal": true, "attcollation": getCollationOID(column.Type),
	}
	if column.GeneratedAs != "" {
		described["atthasdef"], described["attgenerated"] = true, "s"
	}
	return described
}

func listSettingRows(c *Catalog, _ []*schema.Table) iter.Seq[row] {
	var rows []row
	for _, name := range slices.Sorted(maps.Keys(c.settings)) {
		rows = append(rows, row{"name": name, "setting": c.settings[name]})
	}
	return slices.Values(rows)
}

var informationRelations = map[string]relation{
	"schemata": {"catalog_name schema_name schema_owner", listFixedRows(
		row{"catalog_name": databaseAndUser, "schema_name": "public", "schema_owner": databaseAndUser})},
	"tables": {"table_catalog table_schema table_name table_type is_insertable_into", listPerTable(func(table *schema.Table) row {
		return row{
			"table_catalog": databaseAndUser, "table_schema": "public", "table_name": table.Name,
			"table_type": chooseByKind(table, "BASE TABLE", "VIEW"), "is_insertable_into": chooseByKind(table, "YES", "NO"),
		}
	})},
	"columns": {
		"table_catalog table_schema table_name column_name ordinal_position:int4 column_default? is_nullable data_type character_maximum_length:int4? " +
			"numeric_precision:int4? numeric_scale:int4? datetime_precision:int4? collation_name? udt_schema udt_name is_identity is_generated " +
			"generation_expression? is_updatable",
		listPerColumn(describeInformationColumn),
	},
	"views": {"table_catalog table_schema table_name view_definition", listPerTable(func(table *schema.Table) row {
		return chooseByKind(table, nil, row{"table_catalog": databaseAndUser, "table_schema": "public", "table_name": table.Name, "view_definition": table.ViewQuery})
	})},
	"table_constraints": {columns: "constraint_catalog constraint_schema constraint_name table_catalog table_schema table_name constraint_type"},
	"key_column_usage":  {columns: "constraint_catalog constraint_schema constraint_name table_catalog table_schema table_name column_name ordinal_position:int4"},
	"routines":          {columns: "routine_catalog routine_schema routine_name routine_type"},
}

func describeInformationColumn(table *schema.Table, column schema.Column, position int) row {
	described := row{
		"table_catalog": databaseAndUser, "table_schema": "public", "table_name": table.Name, "column_name": column.Name, "ordinal_position": position,
		"is_nullable": "YES", "data_type": getStandardName(column.Type), "udt_schema": "pg_catalog", "udt_name": column.Type.GetCatalogName(),
		"is_identity": "NO", "is_generated": "NEVER", "is_updatable": "NO",
	}
	switch {
	case column.MaxLength > 0:
		described["character_maximum_length"] = column.MaxLength
	case column.Precision > 0:
		described["numeric_precision"], described["numeric_scale"] = column.Precision, column.Scale
	case column.Type == value.Date:
		described["datetime_precision"] = 0
	case column.Type.IsInteger():
		described["numeric_precision"], described["numeric_scale"] = 8*int(GetTypeSize(column.Type)), 0
	case column.Type == value.Double:
		described["numeric_precision"] = 53
	case column.Type == value.Real:
		described["numeric_precision"] = 24
	case column.Type == value.Timestamp:
		described["datetime_precision"] = 6
	}
	if column.GeneratedAs != "" {
		described["is_generated"], described["generation_expression"] = "ALWAYS", column.GeneratedAs
	}
	return described
}
