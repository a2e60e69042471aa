# K19: clients past 2,048 are never read, and slow uploads block others
- Class: L
- State: fixed
- Found by: a tester of release 0.1, a model
- Test: `tests/system/node/process.rs`: `thousands_of_clients_and_files_are_read_under_a_soft_limit_of_1024`; `tests/system/node/http_api.rs`: `slow_uploads_of_the_largest_size_block_no_ordinary_request`
- Rerun: `input_limits:syslog_connections` and `:slow_upload` pass on release 0.2 and now
- Cost: none known

Release 0.2 had already fixed this. The connection limit follows the descriptor limit, and a client past it is closed and
counted. Large uploads leave part of the memory budget free.
