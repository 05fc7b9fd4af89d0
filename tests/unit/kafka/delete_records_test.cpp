#include <gtest/gtest.h>

#include "partition/requests.h"
#include "test_broker.h"

namespace vrlog::kafka {
namespace {

// A client has asked to delete up to the high watermark, and the router holds the request.
class DeleteToHighWatermark : public testing::Test, public TestBroker {
 protected:
  DeleteToHighWatermark() {
    client.call_broker(make_produce(0, "value"));
    router.held_groups = {get_partition(0)};
    client.send_request(
        DeleteRecordsRequest{.topics = {{kTopic, {{0, DeleteRecordsPartition::kHighWatermark}}}}});
    world.run_for(100ms);
  }

  // Delivers the held request, and holds any that follows.
  void deliver_lookup() {
    ASSERT_EQ(router.held_requests.size(), 1);
    EXPECT_EQ(partition::Operation{router.held_requests[0].request.operation},
              partition::Operation::kListOffset);
    router.release_requests();
    router.held_groups = {get_partition(0)};
    world.run_for(100ms);
  }

  TestClient client{*this};
};

TEST_F(DeleteToHighWatermark, SendsAbsoluteOffsetToPrimary) {
  deliver_lookup();
  const vsr::Request& request = router.held_requests.at(0).request;
  EXPECT_EQ(format::decode_value<partition::DeleteRecordsRequest>(request.body, request.version)
                .value()
                .offset,
            Offset{1});
}

TEST_F(DeleteToHighWatermark, DeletesNothingOnceAbandoned) {
  client.stream.reset();
  world.run_for(100ms);
  deliver_lookup();
  EXPECT_TRUE(router.held_requests.empty());
}

TEST(DeleteRecordsHandler, SendsNothingThatAnOldPrimaryCannotRead) {
  TestBroker broker;
  broker.backend.format_floor = format::kFormat1;
  broker.router.held_groups = {get_partition(0)};
  const DeleteRecordsRequest request{.topics = {{kTopic, {{0, 0}}}}};
  EXPECT_EQ(get_first_partition(TestClient(broker).call_broker(request)).error,
            kUnsupportedVersion);
}

}  // namespace
}  // namespace vrlog::kafka
