# Bug 4254: copies of range files can make a nearly full disk full

- **Found by** the simulator: `--seed 368 --small-disks` at `14d1554a`, about one of 200 seeds with a compacted topic.
- **Causes:**
  1. Since the fix of [4201](bug-4201-transfer-needs-second-copy.md), a member that had lacked space for 15 s used the reserve of a full disk on any disk.
     In seed 368, the disk became full about 15 s after the member's first refusal.
  2. A move stops copying segments at a nearly full disk, but copied range files down to the limit of a pass, which is just above a full one.
     Ordinary appends then filled that disk. Seed 628 showed it once the first cause was fixed.
- **Fix:** such a member leaves half of the margin above `min_free_space`. Only if its disk has been full while it lacked files may it go on using the reserve:
  the limit rises when the disk recovers, and that step is what had stopped it in 4201. A learner starts no file on a nearly full disk.
- **Cost:** a member whose disk has not been full waits while the next file would take more than half of that margin. It catches up once space is freed or appends fill the disk. A restart forgets that the disk has been full.
- **Tests:** `RangeImport.*`. The 1,000 seeds with a compacted topic up to 5,000 pass with `--small-disks`.
