package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// tokenOptions are the flags of `token create`.
type tokenOptions struct {
	path, roleName, description string
	skipsReceipts               bool
	tables, conditions, views   []string
	cluster                     *clientFlags
}

func newTokenCommand() *cobra.Command {
	var options tokenOptions
	create := &cobra.Command{
		Use:   "create --tokens-file FILE [--role ingest|read|write|admin] [--table TABLE [--where CONDITION]]...",
		Short: "Print a new token, and add its digest to FILE",
		Long: "Print a new token, and add its digest to FILE.\n" +
			"With --table or --view, the command asks the cluster for their IDs, and needs an unrestricted token of that cluster.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			token, err := options.createToken(command.Context())
			if err != nil {
				return err
			}
			if _, err := fmt.Fprintln(command.OutOrStdout(), token); err != nil {
				return fmt.Errorf("print the token: %w; delete the last line of %s, and create another token", err, options.path)
			}
			return nil
		},
	}
	flags := create.Flags()
	flags.StringVar(&options.path, "tokens-file", "", "`FILE` that the nodes read (required)")
	flags.StringVar(&options.roleName, "role", "", "ingest, read, write or admin (default read with --table, and otherwise required)")
	flags.StringVar(&options.description, "description", "", "who uses the token; delete its line to revoke it")
	flags.BoolVar(&options.skipsReceipts, "no-receipts", false, "store no receipts of the token's queries, as for a dashboard")
	flags.StringArrayVar(&options.tables, "table", nil, "restrict the token to this `TABLE`; repeatable")
	flags.StringArrayVar(&options.conditions, "where", nil, "show only the rows that satisfy `CONDITION`; give one for all tables, or one for each in their order")
	flags.StringArrayVar(&options.views, "view", nil, "also allow this `VIEW`, with the conditions of its tables; repeatable")
	options.cluster = addClientFlags(create, interactiveRetryTimeout)
	requireFlags(create, "tokens-file")
	create.MarkFlagsOneRequired("role", "table")
	command := &cobra.Command{Use: "token", Short: "Create tokens for clients"}
	command.AddCommand(create)
	return command
}

func (o *tokenOptions) createToken(ctx context.Context) (token string, err error) {
	requested, err := o.listGrants()
	if err != nil {
		return "", err
	}
	if len(o.tables) > 0 {
		o.roleName = cmp.Or(o.roleName, auth.Read.String())
	}
	grant := auth.Grant{SkipsReceipts: o.skipsReceipts}
	if grant.Role, err = auth.ParseRole(o.roleName); err == nil && len(requested) > 0 {
		grant.Restriction, err = o.bindGrants(ctx, requested)
	}
	if err != nil {
		return "", err
	}
	return auth.CreateToken(o.path, grant, o.description)
}

// listGrants refuses every spelling that could leave a table without the condition that its author intended.
func (o *tokenOptions) listGrants() (grants []client.TableGrant, _ error) {
	switch conditionCount := len(o.conditions); {
	case slices.ContainsFunc(o.conditions, func(condition string) bool { return strings.TrimSpace(condition) == "" }):
		return nil, errors.New("--where is empty; use --where true for a table whose rows are all visible")
	case conditionCount > len(o.tables) || conditionCount > 1 && conditionCount < len(o.tables):
		return nil, fmt.Errorf("%d --where do not match %d --table: give one for all tables, or one for each; --where true shows all rows", conditionCount, len(o.tables))
	}
	for index, table := range o.tables {
		grants = append(grants, client.TableGrant{Table: table})
		if len(o.conditions) > 0 {
			grants[index].Where = o.conditions[index%len(o.conditions)]
		}
	}
	for _, view := range o.views {
		grants = append(grants, client.TableGrant{Table: view})
	}
	return grants, nil
}

func (o *tokenOptions) bindGrants(ctx context.Context, requested []client.TableGrant) (restriction auth.Restriction, _ error) {
	cluster, err := client.New(o.cluster.getConfig())
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	bound, err := cluster.BindGrants(ctx, requested)
	if err != nil {
		return nil, fmt.Errorf("bind the token's tables: %w", err)
	} else if len(bound.Grants) != len(requested) {
		return nil, fmt.Errorf("the server has bound %d of the token's %d tables", len(bound.Grants), len(requested))
	}
	for _, grant := range bound.Grants {
		table := auth.TableGrant{Name: grant.Table, ID: schema.TableID(grant.ID), Condition: grant.Where}
		for _, id := range grant.Columns {
			table.Columns = append(table.Columns, schema.ColumnID(id))
		}
		restriction = append(restriction, table)
	}
	return restriction, nil
}
