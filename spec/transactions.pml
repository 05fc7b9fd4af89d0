/*
 * One transactional producer, its coordinator and one partition (docs/internals/transactions.md).
 * Each step of a replicated group is atomic here. The producer keeps one epoch, and runs
 * TRANSACTION_COUNT transactions of one batch each.
 *
 * A request names neither its transaction nor its attempt, as in Kafka's protocol. The producer can
 * abandon its connection with a request on its way, which then arrives at any later time. Every
 * update of the coordinator can arrive any number of times, in any order. The producer can also
 * repeat a stored batch on the same connection, as after a retriable error of another partition.
 *
 * With OFFSETS, the partition is a group's coordinator, and a batch is a TxnOffsetCommit, which has
 * no sequence.
 *
 * The node can prove a batch without a refusal, by reading the fence's version before it sends a
 * response that the client awaits: that of the registration, or of a new connection's handshake.
 *
 * With LOSS, the coordinator returns once to an earlier state, and an operator confirms the loss.
 * It then lacks the start or the end of a transaction, while the producer keeps running.
 */
#define TRANSACTION_COUNT 3
#ifndef LOSS
#define LOSS 0
#endif
#define MAX_ABANDON_COUNT (2 - LOSS)
#define NONE 255
#ifndef OFFSETS
#define OFFSETS 0
#endif

mtype = { add, produce, commit, abort, accepted, refused };

typedef Request {
  mtype kind;
  byte connection;
  byte proven_version;
  byte transaction; /* Only the assertions read it. */
}
typedef Fence { byte connection; byte version }

Request current;
Request late[MAX_ABANDON_COUNT];
mtype response;
byte refusal_version;
byte abandon_count;

/* A position is twice the transaction's number, plus 1 while it is open. */
byte coordinator_position;
Fence coordinator_fence;
bool is_committed[TRANSACTION_COUNT];
/* By position. An update carries the decisions that were made when it was sent. */
bool is_sent[2 * TRANSACTION_COUNT + 1];
byte partition_position;
Fence partition_fence;
bool has_batch;
byte backup_position = NONE;
Fence backup_fence;
bool has_loss;

#ifdef BUG_LOSS_FENCES_NOBODY
#define IS_FENCED false
#else
#define IS_FENCED has_loss
#endif

#ifdef BUG_LOSS_KEEPS_LAST_COMMIT
#define KNOWS_LAST_COMMIT true
#else
#define KNOWS_LAST_COMMIT (!IS_FENCED)
#endif

#ifdef BUG_NO_FENCE
#define ADMITS(fence, request) true
#elif defined(BUG_ANY_RETRY_IS_PROOF)
#define ADMITS(fence, request) \
  (fence.version == 0 || fence.connection == request.connection || request.proven_version > 0)
#else
#define ADMITS(fence, request) \
  (fence.version == 0 || fence.connection == request.connection || \
   request.proven_version == fence.version)
#endif

#ifdef BUG_ABORT_KEEPS_CONNECTION
#define ABORT_ENDS_CONNECTION false
#elif defined(BUG_STORED_OFFSETS_KEEP_CONNECTION)
#define ABORT_ENDS_CONNECTION (!has_batch)
#else
#define ABORT_ENDS_CONNECTION true
#endif

inline bind_connection(fence, request) {
  if
  :: fence.connection != request.connection -> fence.connection = request.connection; fence.version++
  :: else
  fi
}

inline respond(is_current, result, fence_version) {
  if
  :: is_current -> response = result; refusal_version = fence_version
  :: else
  fi
}

inline handle_produce(request, is_current) {
  if
  :: partition_position % 2 == 0 -> assert(!is_current || has_loss)
  :: partition_position % 2 == 1 && !ADMITS(partition_fence, request) ->
    respond(is_current, refused, partition_fence.version)
  :: else ->
    /* A batch of an earlier transaction has the expected sequence if its client reuses that. */
    if
    :: !OFFSETS && request.transaction < partition_position / 2 && is_committed[request.transaction]
    :: else -> assert(request.transaction == partition_position / 2); has_batch = true
    fi;
    if
    :: OFFSETS || partition_fence.version > 0 -> bind_connection(partition_fence, request)
    :: else
    fi;
    respond(is_current, accepted, 0)
  fi
}

inline handle_at_coordinator(request, is_current) {
  if
  :: request.kind == commit && coordinator_position % 2 == 0 && coordinator_position > 0 &&
     is_committed[coordinator_position / 2 - 1] && KNOWS_LAST_COMMIT ->
    assert(!is_current || request.transaction == coordinator_position / 2 - 1);
    respond(is_current, accepted, 0)
  :: else ->
    if
    :: IS_FENCED
    :: !IS_FENCED && !ADMITS(coordinator_fence, request) ->
      respond(is_current, refused, coordinator_fence.version)
    :: else ->
      bind_connection(coordinator_fence, request);
      if
      :: request.kind == add ->
        assert(request.transaction == coordinator_position / 2);
        coordinator_position = coordinator_position | 1
      :: request.kind != add && coordinator_position % 2 == 1 ->
        assert(request.transaction == coordinator_position / 2);
        is_committed[coordinator_position / 2] = (request.kind == commit);
        coordinator_position++;
        coordinator_fence.version++
      :: else
      fi;
      is_sent[coordinator_position] = true;
      respond(is_current, accepted, 0)
    fi
  fi
}

inline deliver_request(request, is_current) {
  if
  :: request.kind == produce -> handle_produce(request, is_current)
  :: else -> handle_at_coordinator(request, is_current)
  fi
}

inline deliver_update(position) {
  if
#ifdef BUG_UPDATE_HAS_NO_NUMBER
  :: position != partition_position && (position % 2 == 0 || position > partition_position) ->
#else
  :: position > partition_position ->
#endif
    if
    :: partition_position % 2 == 1 ->
      /* The transaction is decided, and a committed one has its batch. */
      assert(partition_position < coordinator_position || has_loss);
      assert(!is_committed[partition_position / 2] || has_batch);
      if
      :: !is_committed[partition_position / 2] && ABORT_ENDS_CONNECTION ->
        partition_fence.connection = NONE; partition_fence.version++
      :: else -> partition_fence.version = partition_fence.version + (partition_fence.version > 0)
      fi;
      has_batch = false
    :: else
    fi;
    partition_position = position
  :: else
  fi
}

/* The coordinator answers AddPartitionsToTxn once the partition has opened the transaction. */
#define IS_ANSWERED (response == accepted && (current.kind != add || partition_position % 2 == 1 && \
                     partition_position == coordinator_position))
#define IS_RUNNING (current.transaction < TRANSACTION_COUNT)

init {
  byte index;
  current.kind = add;
  coordinator_fence.version = 1;
  partition_fence.connection = NONE;
  do
  :: atomic { IS_RUNNING && response == 0 -> deliver_request(current, true) }
  :: atomic { response == refused -> response = 0; current.proven_version = refusal_version }
  :: atomic { IS_ANSWERED ->
      response = 0;
      current.proven_version = 0;
      if
      :: current.kind == add -> current.kind = produce
      :: current.kind == add -> current.kind = produce; current.proven_version = partition_fence.version
      :: current.kind == produce
      :: current.kind == produce -> current.kind = commit
      :: current.kind == produce -> current.kind = abort
      :: else -> current.kind = add; current.transaction++
      fi }
  :: atomic { IS_RUNNING && abandon_count < MAX_ABANDON_COUNT ->
      if
      :: response == 0 ->
        late[abandon_count].kind = current.kind;
        late[abandon_count].connection = current.connection;
        late[abandon_count].proven_version = current.proven_version;
        late[abandon_count].transaction = current.transaction
      :: else
      fi;
      abandon_count++;
      response = 0;
      current.connection++;
      current.proven_version = 0;
      if
      :: current.kind == produce -> current.kind = abort
      :: current.kind == produce -> current.proven_version = partition_fence.version
      :: true
      fi }
  :: atomic {
      select(index : 0 .. MAX_ABANDON_COUNT - 1);
      if
#ifdef BUG_PIPELINED_HANDSHAKE_IS_PROOF
      :: late[index].kind == produce -> late[index].proven_version = partition_fence.version
#endif
      :: late[index].kind != 0 -> deliver_request(late[index], false); late[index].kind = 0
      :: else
      fi;
      index = 0 }
  :: atomic {
      select(index : 0 .. 2 * TRANSACTION_COUNT);
      if
      :: is_sent[index] -> deliver_update(index)
      :: else
      fi;
      index = 0 }
  :: atomic { LOSS && backup_position == NONE ->
      backup_position = coordinator_position;
      backup_fence.connection = coordinator_fence.connection;
      backup_fence.version = coordinator_fence.version }
  :: atomic { backup_position != NONE && !has_loss ->
      has_loss = true;
      /* The response to a registration may still wait for the partition. */
      response = (current.kind == add -> 0 : response);
      coordinator_position = backup_position;
      coordinator_fence.connection = backup_fence.connection;
      coordinator_fence.version = backup_fence.version;
      /* The abort with the last epoch, or the first update of the next producer ID. */
      is_sent[2 * TRANSACTION_COUNT] = is_sent[2 * TRANSACTION_COUNT] || IS_FENCED }
  od
}
