#include "partition/origin_table.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

class Origins : public PartitionTest {
 protected:
  Origins() { primary.set_format(vsr::Origin::kFirstVersion.value); }

  vsr::Origin open_connection(std::uint64_t client_hash, int node, bool is_forwarded = true) {
    world.run_for(10ms);
    return {.client_hash = client_hash,
            .node = NodeId(node),
            .is_forwarded = is_forwarded,
            .connection_nonce = ++connection_count,
            .connect_time_ms = primary.machine.get_monotonic_time().time_since_epoch() / 1ms};
  }

  static bool try_append(TestReplica& replica, vsr::Origin& connection,
                         std::int64_t timestamp = 1000) {
    vsr::Request request = make_append_request(make_batch(1, {}, timestamp));
    request.origin = connection;
    const AppendReply reply =
        replica.wait_for_reply(replica.submit_request<AppendReply>(request)).get_body();
    if (reply.status == Status::kOk) connection.previous_offset = reply.base_offset;
    return reply.status == Status::kOk;
  }

  std::uint64_t connection_count = 0;
};

TEST_F(Origins, RefusesOnlyEarlierConnectionsOfTheSameClientToOtherNodes) {
  vsr::Origin used = open_connection(1, 1);
  vsr::Origin unused = open_connection(1, 1);
  vsr::Origin other_client = open_connection(2, 1);
  ASSERT_TRUE(try_append(primary, used));
  vsr::Origin same_node = open_connection(1, 2);
  vsr::Origin moved = open_connection(1, 2);
  ASSERT_TRUE(try_append(primary, moved));
  EXPECT_FALSE(try_append(primary, used));
  EXPECT_FALSE(try_append(primary, unused));
  EXPECT_TRUE(try_append(primary, other_client));
  EXPECT_TRUE(try_append(primary, same_node));
  // A better estimate of the connection's age must not admit the successor of a refused batch.
  unused.connect_time_ms = open_connection(1, 1).connect_time_ms;
  EXPECT_FALSE(try_append(primary, unused));
}

TEST_F(Origins, SurviveEvictionAndFailover) {
  vsr::Origin overtaken = open_connection(1, 1);
  ASSERT_TRUE(try_append(primary, overtaken));
  vsr::Origin moved = open_connection(1, 2);
  ASSERT_TRUE(try_append(primary, moved));
  std::vector<vsr::Origin> others;
  while (others.size() < 2 * OriginTable::kMaxFormat7RowCount) {
    ASSERT_TRUE(try_append(primary, others.emplace_back(open_connection(others.size() + 2, 1))));
  }
  backup.copy_entries_from(primary);
  ASSERT_TRUE(
      backup.partition->load_snapshot(primary.save_snapshot(), format::kSupportedVersions.max));
  backup.start_view();
  backup.set_format(vsr::Origin::kFirstVersion.value);
  EXPECT_FALSE(try_append(backup, overtaken));
  EXPECT_TRUE(try_append(backup, others.front()));
}

TEST_F(Origins, PrimaryDistinguishesMoreClientsThanTheReplicatedState) {
  std::vector<vsr::Origin> connections;
  while (connections.size() < 2 * OriginTable::kMaxFormat7RowCount) {
    for (const int node : {1, 2, 3})
      connections.push_back(open_connection(connections.size(), node));
  }
  for (int iteration = 0; iteration < 2; ++iteration) {
    for (vsr::Origin& connection : connections) ASSERT_TRUE(try_append(primary, connection));
  }
}

// Bug 463.
TEST_F(Origins, SuccessorDistinguishesAsManyClientsAsThePrimary) {
  const FormatVersion version = get_first_version(Feature::kManyOrigins);
  primary.set_format(version.value);
  vsr::Origin first = open_connection(0, 1);
  ASSERT_TRUE(try_append(primary, first));
  for (std::uint64_t hash = 1; hash <= 2 * OriginTable::kMaxFormat7RowCount; ++hash) {
    vsr::Origin other = open_connection(hash, 2);
    ASSERT_TRUE(try_append(primary, other));
  }
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.partition->load_snapshot(primary.save_snapshot(), version));
  backup.start_view();
  backup.set_format(version.value);
  EXPECT_TRUE(try_append(backup, first));
}

TEST_F(Origins, RevertEvictsRowsAndForgetsNoBatch) {
  const FormatVersion version = get_first_version(Feature::kManyOrigins);
  OriginTable table;
  table.select_format(version);
  for (std::uint64_t hash = 0; hash < 2 * OriginTable::kMaxFormat7RowCount; ++hash)
    table.record_batch({hash, NodeId(2)}, Offset(hash + 2), {});
  const std::size_t size = format::get_encoded_size(table, version);
  table.select_format(version - 1);
  EXPECT_LE(format::get_encoded_size(table, version - 1), (size / 2) + 64);
  EXPECT_TRUE(table.may_be_overtaken({.node = NodeId(1), .previous_offset = Offset{0}}, {}));
}

TEST_F(Origins, NewRowInheritsTheEvictedOne) {
  OriginTable table;
  std::int64_t end_offset = 1;
  const auto record_batch = [&](std::uint64_t client_hash, int node) {
    table.record_batch({client_hash, NodeId(node)}, Offset(++end_offset), {});
  };
  record_batch(0, 2);
  for (std::uint64_t hash = 1; hash <= OriginTable::kMaxFormat7RowCount; ++hash)
    record_batch(hash, 1);
  record_batch(0, 1);
  vsr::Origin overtaken = open_connection(0, 1);
  overtaken.previous_offset = Offset{0};
  EXPECT_TRUE(table.may_be_overtaken(overtaken, {}));
}

TEST_F(Origins, ForwardedProducerDoesNotStarveDirectOne) {
  vsr::Origin forwarded = open_connection(1, 2);
  vsr::Origin direct = open_connection(1, 1, false);
  ASSERT_TRUE(try_append(primary, forwarded));
  EXPECT_FALSE(try_append(primary, direct));
  direct = open_connection(1, 1, false);
  EXPECT_FALSE(try_append(primary, forwarded));
  EXPECT_TRUE(try_append(primary, direct));
}

TEST_F(Origins, LaterTimestampAdmitsNoBatch) {
  vsr::Origin unused = open_connection(1, 1, false);
  vsr::Origin used = open_connection(1, 1, false);
  vsr::Origin forwarded = open_connection(1, 2);
  ASSERT_TRUE(try_append(primary, used, 1000));
  vsr::Origin moved = open_connection(1, 3);
  ASSERT_TRUE(try_append(primary, moved, 2000));
  backup.copy_entries_from(primary);
  backup.start_view();
  backup.set_format(vsr::Origin::kFirstVersion.value);
  for (TestReplica* replica : {&primary, &backup}) {
    for (vsr::Origin connection : {forwarded, used, unused})
      EXPECT_FALSE(try_append(*replica, connection, 3000));
  }
}

TEST_F(Origins, RevertRemovesThem) {
  vsr::Origin connection = open_connection(1, 1);
  ASSERT_TRUE(try_append(primary, connection));
  const FormatVersion version = vsr::Origin::kFirstVersion - 1;
  primary.set_format(version.value);
  EXPECT_TRUE(try_append(primary, connection));
  EXPECT_TRUE(check_snapshot(primary.partition->save_snapshot(version), version));
}

}  // namespace
}  // namespace vrlog::partition
