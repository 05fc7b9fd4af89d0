#pragma once

#include <gtest/gtest.h>

#include "kafka/coordinator/state.h"
#include "test_broker.h"

namespace vrlog::kafka {

inline constexpr const char* kGroupId = "group";

// A group member whose assignment is its own member ID.
struct Member : TestClient {
  using TestClient::TestClient;

  void start_join() {
    if (request.member_id.empty() && !request.instance_id) {
      const JoinGroupResponse response = call_broker(request);
      EXPECT_EQ(response.error, kMemberIdRequired);
      request.member_id = response.member_id;
    }
    send_request(request);
  }

  std::string finish_join() {
    joined = receive_response<JoinGroupRequest>();
    EXPECT_EQ(joined.error, kNoError);
    request.member_id = joined.member_id;
    SyncGroupRequest sync{kGroupId, joined.generation, request.member_id, request.instance_id};
    for (const JoinedMember& member : joined.members) {
      sync.assignments.push_back({member.member_id, Buffer::copy_from(to_bytes(member.member_id))});
    }
    return std::string(to_string_view(call_broker(sync).assignment));
  }

  std::string join_group() {
    start_join();
    return finish_join();
  }

  KafkaError send_heartbeat() {
    return call_broker(HeartbeatRequest{kGroupId, joined.generation, request.member_id,
                                        request.instance_id})
        .error;
  }

  OffsetCommitRequest make_commit(std::int64_t offset) const {
    OffsetCommitRequest commit{kGroupId, joined.generation, request.member_id, request.instance_id};
    commit.topics = {{kTopic, {{.offset = offset, .leader_epoch = 3, .metadata = "note"}}}};
    return commit;
  }

  KafkaError receive_commit_error() {
    return get_first_partition(receive_response<OffsetCommitRequest>()).error;
  }

  KafkaError commit_offset(std::int64_t offset) {
    send_request(make_commit(offset));
    return receive_commit_error();
  }

  OffsetFetchPartition fetch_offset() {
    const TopicList<std::int32_t> topics{{kTopic, {0}}};
    return get_first_partition(call_broker(OffsetFetchRequest{kGroupId, topics}));
  }

  JoinGroupRequest request{.group_id = kGroupId,
                           .session_timeout_ms = 10'000,
                           .rebalance_timeout_ms = 30'000,
                           .protocol_type = "consumer",
                           .protocols = {{"range"}}};
  JoinGroupResponse joined;
};

class Group : public testing::Test, public TestBroker {
 protected:
  void start_second_join() {
    first.join_group();
    second.start_join();
    world.run_for(10ms);
    EXPECT_EQ(first.send_heartbeat(), kRebalanceInProgress);
  }

  void finish_second_join() {
    const std::string assignment = first.join_group();
    EXPECT_EQ(assignment, first.request.member_id);
    EXPECT_FALSE(second.finish_join().empty());
    EXPECT_EQ(second.joined.generation, 2);
  }

  KafkaError delete_group() {
    return outsider.call_broker(DeleteGroupsRequest{{kGroupId}}).groups.at(0).error;
  }

  DescribedGroup describe_group() {
    return outsider.call_broker(DescribeGroupsRequest{{kGroupId}}).groups.at(0);
  }

  Member first{*this};
  Member second{*this};
  Member outsider{*this};
};

}  // namespace vrlog::kafka
