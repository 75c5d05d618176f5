import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Prints what pgJDBC finds with its default options. Usage: JdbcClient.java URL */
public class JdbcClient {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      printRows(connection.getMetaData().getSchemas(), "TABLE_SCHEM");
      printRows(connection.getMetaData().getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME", "TABLE_TYPE");
      printRows(connection.getMetaData().getColumns(null, null, "Mixed Case", "%"), "COLUMN_NAME", "TYPE_NAME", "ORDINAL_POSITION");
      PreparedStatement statement = connection.prepareStatement(
          "SELECT date_trunc('day', ts) AS day, count(*) FROM requests WHERE customer = ? GROUP BY 1");
      statement.setString(1, "acme");
      for (int run = 0; run < 6; run++) { // The driver prepares a statement on the server at its fifth execution.
        statement.executeQuery().close();
      }
      printRows(statement.executeQuery(), "day", "count");
    }
  }

  private static void printRows(ResultSet rows, String... columnNames) throws SQLException {
    while (rows.next()) {
      for (String name : columnNames) {
        System.out.print(rows.getObject(name) + "|");
      }
      System.out.println();
    }
  }
}
