/* When a WAL write counts as durable, and what boot makes of a power loss and of damage.
 *
 * Two overlapping writes of one block each have a copy, or wait for an end block. Any of their
 * sectors can reach the disk in any order. After the power loss, DAMAGE destroys any sectors of any
 * file, and LOST_WRITE returns one block of the ring to its old content.
 *
 * Invariants: an acknowledged write is kept, or its loss is reported. Without damage, a power loss
 * that garbles one sector of each block in flight, or all of one file, reports nothing. */

#define WRITE_COUNT 2
/* The real blocks have eight. */
#define SECTOR_COUNT 4
#define ALL ((1 << SECTOR_COUNT) - 1)

/* Sets of sectors. A sector that is in neither has the content of an earlier lap. */
typedef Block { byte current; byte damaged }
#define has_old_sector(block) ((block.current | block.damaged) != ALL)
#define has_at_most_one(sectors) (((sectors) & ((sectors) - 1)) == 0)

Block ring[WRITE_COUNT];
Block copy[WRITE_COUNT];
bit has_copy[WRITE_COUNT];
bit is_acknowledged[WRITE_COUNT];
/* The counts of writes: started, complete, and covered by the newer and the older end block. */
byte started_count, completed_count, end_count, previous_end_count;
/* What the summary of the second write declares. */
byte declared_count;
bit is_end_exact = 1;
byte index, sectors;

#ifdef BUG_DURABLE_BEFORE_COPY
#define is_complete(w) (ring[w].current == ALL)
#else
#define is_complete(w) (ring[w].current == ALL && (!has_copy[w] || copy[w].current == ALL))
#endif

#ifdef BUG_DURABLE_BEFORE_END_BLOCK
#define is_durable(w) ((w) < completed_count)
#else
#define is_durable(w) ((w) < (has_copy[w] -> completed_count : end_count))
#endif

#ifdef BUG_DURABLE_OUT_OF_ORDER
#define is_next(w) 1
#else
#define is_next(w) ((w) == 0 || is_acknowledged[0])
#endif

#ifdef BUG_COPY_HAS_NO_PARITY
#define is_readable(w) ((ring[w].current | copy[w].current) == ALL)
#else
#define is_readable(w) \
  (ring[w].current == ALL || copy[w].current == ALL || \
   ((ring[w].current & copy[w].current) && \
    has_at_most_one(ALL & ~(ring[w].current | copy[w].current))))
#endif

inline choose_sectors() { atomic { select(sectors : 0 .. ALL) } }

inline choose_one_sector() {
  atomic { select(sectors : 0 .. SECTOR_COUNT); sectors = (1 << sectors) & ALL }
}

inline destroy_sectors(block) {
  d_step {
    block.current = block.current & ~sectors;
    block.damaged = block.damaged | sectors;
    sectors = 0
  }
}

/* Any subset of the sectors in flight reaches the disk. DAMAGE includes the garbled ones. */
inline tear_block(block, is_file_garbled) {
  if
  :: block.current != ALL ->
    choose_sectors();
    block.current = sectors;
#ifndef DAMAGE
    if
    :: is_file_garbled -> choose_sectors()
    :: else -> choose_one_sector()
    fi;
    destroy_sectors(block)
#endif
  :: else
  fi;
  sectors = 0
}

inline run_writer() {
  do
  :: started_count < WRITE_COUNT ->
    if
    :: has_copy[started_count] = 1
    :: skip
    fi;
    declared_count = completed_count;
    started_count++
  :: started_count > 0 -> ring[0].current = ALL
  :: started_count > 1 -> ring[1].current = ALL
  :: started_count > 0 && has_copy[0] -> copy[0].current = ALL
  :: started_count > 1 && has_copy[1] -> copy[1].current = ALL
  :: completed_count < started_count && is_complete(completed_count) -> completed_count++
  :: end_count < completed_count -> previous_end_count = end_count; end_count = completed_count
  :: is_durable(0) -> is_acknowledged[0] = 1
  :: is_durable(1) && is_next(1) -> is_acknowledged[1] = 1
  :: break
  od
}

/* The first write that boot cannot read decides, so only it needs every tear and every damage. */
inline apply_faults(w) {
  if
  :: w >= started_count
  :: w < started_count && !has_copy[w] -> tear_block(ring[w], 1)
  :: w < started_count && has_copy[w] ->
    if
    :: tear_block(ring[w], 0); tear_block(copy[w], 0)
    :: copy[w].current == ALL -> tear_block(ring[w], 1)
    :: ring[w].current == ALL -> tear_block(copy[w], 1)
    /* The other file has not been written yet. */
    :: copy[w].current == 0 -> tear_block(ring[w], 1)
    :: ring[w].current == 0 -> tear_block(copy[w], 1)
    fi
  fi;
#ifdef DAMAGE
  choose_sectors();
  destroy_sectors(ring[w]);
  choose_sectors();
  destroy_sectors(copy[w]);
#endif
#ifdef LOST_WRITE
  if
  :: ring[w].current == ALL && !has_lost_write -> ring[w].current = 0; has_lost_write = 1
  :: skip
  fi;
#endif
}

#ifdef BUG_BOOT_IGNORES_DAMAGED_COPY
#define is_unacknowledged(w) is_end_exact
#else
#ifdef BUG_BOOT_IGNORES_OLD_COPY
#define is_unacknowledged(w) 0
#else
#define is_unacknowledged(w) (is_end_exact && has_old_sector(copy[w]))
#endif
#endif

active proctype shard() {
  bit has_lost_write, is_loss_reported;
  run_writer();
#ifdef DAMAGE
  if
  :: is_end_exact = 0; end_count = previous_end_count
  :: is_end_exact = 0
  :: skip
  fi;
#endif
  previous_end_count = 0;
  completed_count = 0;
  /* Boot may be unable to read the summary. */
  if
  :: declared_count = 0
  :: skip
  fi;
  do
  :: index == WRITE_COUNT -> break
  :: else ->
    apply_faults(index);
    if
    :: is_readable(index) ->
      d_step {
        ring[index].current = 0; ring[index].damaged = 0;
        copy[index].current = 0; copy[index].damaged = 0;
        index++
      }
    :: else ->
      is_loss_reported = index < end_count || index < declared_count ||
                         (!has_old_sector(ring[index]) && !is_unacknowledged(index));
      break
    fi
  od;
  /* Boot discards the writes from index on. */
  assert(is_loss_reported || index == WRITE_COUNT ||
         !(is_acknowledged[index] || is_acknowledged[WRITE_COUNT - 1]));
#if !defined(DAMAGE) && !defined(LOST_WRITE)
  assert(!is_loss_reported)
#endif
}
