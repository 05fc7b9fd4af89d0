# Bug 402: one unreadable sector put a node into an exit loop

**Found by** an independent test. With a bad sector in the last 4 KiB of a segment, each boot ended with a write error.

**Cause.** Linux reads a page before it changes a part of it. The repair took that read error for a failed write.

**Fix.** `patch_segment` writes whole pages for every layout, and then restores the file's size. A repair of layout 1 or 2
therefore seals the segment too, or it could overwrite an append.

**Test.** `TornPage.RepairsUnreadableLastPage`, in which a partial write of the unreadable page fails as on Linux.

**Cost.** One more segment for each repair of an active one.
