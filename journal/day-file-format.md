# The format and the build of day files
