# Reading configurations, scenarios and traces

## Problem

A misread configuration costs money, and a misread scenario gives a wrong result that looks right.

## Options

`yaml.safe_load` reads `a: 1`, `a: 2`, `z: [no, 010, 1:30, 1e3]`, `1: x` as
`{'a': 2, 'z': [False, 8, 90, '1e3'], 1: 'x'}`. It drops a duplicate key without a word, and a zone named `1` or `no`
stops being a string. Overriding its resolvers and constructors one by one would still leave dates, sets and binary
values to exclude. So PyYAML only parses, and `config/yaml_parser.py` builds values from the nodes by YAML 1.2's rules.

msgspec validates the result, but reports a bad value as `$.regions[...].zones[...]`, which is of little use with 30
zones. On an error, the loader retries with one entry of each mapping at a time to find the key.

## What testing found

Property tests and tests of misspellings failed the first version in four ways:

- The escape `\ud800` crashed the validator.
- A quoted key `"<<"` was taken for a merge.
- `regions: {aws-eu-wset: null}` removed nothing and said nothing. `null` for a key that is neither present nor part
  of the schema is now an error, except under `zones`, where one override may suit regions with different zones.
- `ledger.db` and `./ledger.db` passed as two stores, because paths were resolved after validation.

Sample files were then rewritten as editors and spreadsheets save them: 28 variants of a scenario, 31 of a configuration, 20 of a trace and
51 of a lengths file. One was misread: a spreadsheet's total row counted as a very long request. A row whose
`TIMESTAMP` has no digit is now an error; a file without that column has no such protection. Semicolons, tabs,
another case in the header or the file name, and `374.0` were rejected and are now read. `1.000` and `3.74E+02` stay
errors: the first is ambiguous and the second may have lost digits.

The configuration was tried again as YAML and JSON (108 variants), with the keys file (11) and a token file (10). None was misread, and each
rejection named the field, the line or the cause.
