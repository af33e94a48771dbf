# Package layout

## Problem

The 52 packages were siblings. Their ten layers existed only in a table of the layering test, so the listing told a newcomer nothing.

## Decision

Nine trees in import order, in one mechanical commit (`a6d2276`) before the redesign, so that no later diff mixes moves with changes.
Three imports violated the order, and three small moves removed them: `Slot` into `timeline`, the file system interface into `fileutil`,
and the text form of a search into `render`.

| proposal | outcome |
|---|---|
| Rename `wire` to `message`, and `trace` to `answer` | Not done. `message` and `answer` are the commonest variable names of the code, and would shadow the packages in hundreds of functions. |
| Merge `clock` into `stitch`, and `statustext` into `render` | They became subpackages. Both have their own tests and no shared state. |
| Split `capture` into the interface, the files and the tap | Not done. The three share the pcap writer and the frame type, and no importer is spared a dependency. |
