---
kind: bug
area: commands
status: current
---
# A URL was taken for a local path

`backup s3://bucket/name` reported success, and wrote a local directory named `s3:`. `backup -` wrote one named `-`. Both are
valid relative paths, so no system call failed. `export`, `cert --dir` and `--data-dir` had the same fault.

`disk.CheckPath` already refused a leading `~`, but only where a directory was created. It now also refuses `SCHEME:/` and `-`,
and every command applies it to its paths before it has any effect. `./` in front selects the local name.

| Option | Result |
|---|---|
| A flag type for paths | Misses the defaults from the environment, which bypass `Set` |
| A check in the file system layer | Comes after the command has connected, and several commands use `os` directly |
| One list of flags and one of arguments | Chosen. A test fails for a flag or an argument that looks like a path and is in neither |

**Tests.** `TestCommands_RefuseAPathThatIsNotLocal` and `TestCheckPaths_CoversEveryPathFlagAndArgument`.
