# T400: a power loss can empty the file of retained commands, which blocks `hmesh revoke`
- Class: P
- State: fixed
- Found by: the lead's reading, a model
- Test: none shows the power loss. `src/commands/retained_commands.rs`: `a_repeat_retains_the_first_revocation_s_commands_from_either_directory` covers the new write
- Rerun: not reproduced
- Cost: the file has mode 600

The file was renamed into place without a sync. It is now written like a key file: the content and the directory are synced.
