# Which copy a query reads
