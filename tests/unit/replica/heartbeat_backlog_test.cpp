#include "replica/schedule/heartbeat_backlog.h"

#include <gmock/gmock.h>

#include "environment/world.h"

namespace vrlog::replica {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class HeartbeatBacklogTest : public testing::Test {
 protected:
  struct Message {
    std::uint32_t partition = 0;
    std::uint32_t sender = 0;
    std::uint64_t boot_id = 0;
    std::uint64_t sequence = 0;
    bool is_announcement = false;
  };

  void add_heartbeat(const Message& message) {
    backlog.add_heartbeat({NodeId{message.sender},
                           {.group = {kFirstUserTopic, message.partition},
                            .boot_id = message.boot_id,
                            .sequence = message.sequence},
                           message.is_announcement});
  }

  void record_delivery(const ReceivedHeartbeat& received) {
    const auto& [sender, heartbeat, is_announcement] = received;
    delivered.push_back({heartbeat.group.partition, sender.value, heartbeat.boot_id,
                         heartbeat.sequence, is_announcement});
  }

  environment::World world;
  std::vector<Message> delivered;
  HeartbeatBacklog backlog{
      world.add_machine("node").start_process().get_loop(), 2,
      [this](const ReceivedHeartbeat& received) { record_delivery(received); }};
};

TEST_F(HeartbeatBacklogTest, LetsOneBatchBypassItInEachIteration) {
  for (int iteration = 0; iteration < 2; ++iteration) {
    EXPECT_TRUE(backlog.try_bypass_backlog());
    EXPECT_TRUE(backlog.try_bypass_backlog());
    EXPECT_FALSE(backlog.try_bypass_backlog());
    world.run_for(1ms);
  }
}

TEST_F(HeartbeatBacklogTest, KeepsLatestHeartbeatOfEachSender) {
  add_heartbeat({.sender = 1, .boot_id = 7, .sequence = 1, .is_announcement = true});
  add_heartbeat({.sender = 1, .boot_id = 7, .sequence = 3});
  add_heartbeat({.sender = 1, .boot_id = 7, .sequence = 2});
  add_heartbeat({.sender = 2, .boot_id = 8, .sequence = 5});
  add_heartbeat({.sender = 2, .boot_id = 9, .sequence = 1});
  world.run_for(1ms);
  EXPECT_THAT(delivered, ElementsAre(FieldsAre(0, 1, 7, 3, true), FieldsAre(0, 2, 9, 1, false)));
}

TEST_F(HeartbeatBacklogTest, DeliversFlushedGroupAtOnceAndRemovedGroupNever) {
  for (const std::uint32_t partition : {0, 1, 2}) add_heartbeat({.partition = partition});
  backlog.flush_group({kFirstUserTopic, 2});
  backlog.remove_group({kFirstUserTopic, 1});
  EXPECT_THAT(delivered, ElementsAre(testing::Field(&Message::partition, 2)));
  delivered.clear();
  world.run_for(1ms);
  EXPECT_THAT(delivered, ElementsAre(testing::Field(&Message::partition, 0)));
}

}  // namespace
}  // namespace vrlog::replica
