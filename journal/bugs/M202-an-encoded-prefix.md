# M202. An S3 prefix was percent-encoded

**Found by** a tester of outside conventions.

**How it showed.** With `s3://b/zürich~1`, keys began with `z%C3%BCrich%7E1/`.

**Cause.** `Path::from` of the S3 client encodes, and `Path::parse` does not.

**Fix.** The prefix is used as written. If its encoding differs and holds any object, the archive stays there.

**Test.** `objects_go_under_the_prefix_as_written_unless_an_earlier_release_began_them_under_its_encoding`.

**Cost.** One listing at first use, for such prefixes only. An earlier release does not find an archive that this one begins under one.
