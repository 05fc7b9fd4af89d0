#include <gtest/gtest.h>

#include "test_broker.h"

namespace vrlog::kafka {
namespace {

using enum QuotaKind;
using enum QuotaScope;

QuotaEntity select_client(std::string name) { return {.client_id = {kNamed, std::move(name)}}; }

struct Quotas : testing::Test, TestBroker {
  void set_quotas(QuotaTable quotas) {
    backend.quotas = std::make_shared<QuotaTable>(std::move(quotas));
  }

  // Returns the throttle time.
  static std::int32_t append_bytes(TestClient& producer, std::size_t size) {
    return producer.call_broker(make_produce(0, std::string(size, 'x'))).throttle_time_ms;
  }

  double get_elapsed_seconds() const { return (loop.get_monotonic_time() - start_time) / 1.0s; }

  TestClient client{*this};
  const MonotonicTime start_time = loop.get_monotonic_time();
};

TEST_F(Quotas, AnswersAtOnceAndThenPausesConnection) {
  set_quotas({{select_client("test"), {{kProducerByteRate, 10'000'000}}}});
  EXPECT_EQ(append_bytes(client, 5000), 0);
  EXPECT_NEAR(append_bytes(client, 25'000), 2000, 50);
  EXPECT_LT(get_elapsed_seconds(), 0.1);
  append_bytes(client, 1);
  EXPECT_NEAR(get_elapsed_seconds(), 2, 0.1);
  EXPECT_EQ(server->get_statistics().throttled_request_count, 2);
}

TEST_F(Quotas, ConnectionsAndServersShareOneBucket) {
  set_quotas({{{.user = {kDefault}}, {{kProducerByteRate, 10'000'000}}}});
  EXPECT_EQ(append_bytes(client, 9000), 0);
  run_takeover();
  TestClient other(*this);
  EXPECT_NEAR(append_bytes(other, 9000), 800, 100);
}

TEST_F(Quotas, MostSpecificQuotaAppliesForEachKey) {
  set_quotas({{select_client("other"), {{kProducerByteRate, 1}}},
              {select_client("test"), {{kProducerByteRate, 1}}},
              {{.user = {kNamed, "ANONYMOUS"}}, {{kProducerByteRate, 10'000'000}}},
              {{{kNamed, "ANONYMOUS"}, {kDefault}}, {{kConsumerByteRate, 1}}}});
  EXPECT_NEAR(append_bytes(client, 20'000), 1000, 50);
}

TEST_F(Quotas, RemovalEndsThrottling) {
  set_quotas({{select_client("test"), {{kProducerByteRate, 1}}}});
  EXPECT_GT(append_bytes(client, 1000), 1'000'000);
  backend.quotas = nullptr;
  EXPECT_EQ(append_bytes(client, 1000), 0);
  EXPECT_LT(get_elapsed_seconds(), 1.1);
}

TEST_F(Quotas, DropsWaitingRequestsOfClosedConnection) {
  set_quotas({{select_client("test"), {{kProducerByteRate, 10'000'000}}}});
  append_bytes(client, 20'000);
  client.send_request(make_produce(0, "abandoned"));
  world.run_for(10ms);
  client.stream.reset();
  world.run_for(2s);
  EXPECT_EQ(server->get_statistics().connection_count, 0);
  EXPECT_EQ(TestClient(*this).get_end_offset(0), 1);
}

TEST_F(Quotas, LimitsFetchSizeAndRate) {
  for (int index = 0; index < 10; ++index) append_bytes(client, 10'000);
  set_quotas({{select_client("test"), {{kConsumerByteRate, 25'000'000}}}});
  const FetchRequest request{.topics = {{kTopic, {7, kFirstUserTopic.value}, {{0}}}}};
  EXPECT_NEAR(get_first_partition(client.call_broker(request)).records.size(), 20'000, 500);
  for (int index = 0; index < 5; ++index)
    EXPECT_GT(client.call_broker(request).throttle_time_ms, 500);
  EXPECT_NEAR(get_elapsed_seconds(), 3, 0.2);
}

TEST_F(Quotas, LimitsPipelinedRequests) {
  for (const QuotaLimits& limits :
       {QuotaLimits{{kRequestRate, 100'000}}, QuotaLimits{{kRequestPercentage, 100}}}) {
    set_quotas({{select_client("test"), limits}});
    const double start_seconds = get_elapsed_seconds();
    for (int index = 0; index < 300; ++index) client.send_request(make_produce(0, "value"));
    for (int index = 0; index < 300; ++index) client.receive_response<ProduceRequest>();
    EXPECT_GT(client.call_broker(MetadataRequest{}).throttle_time_ms, 0);
    EXPECT_NEAR(get_elapsed_seconds() - start_seconds, 2, 0.1);
  }
}

TEST_F(Quotas, DescribeAppliesFilters) {
  const QuotaLimits limits{{kRequestRate, 1'000'000}};
  set_quotas({{select_client("a"), limits},
              {{.user = {kDefault}}, limits},
              {{{kNamed, "u"}, {kNamed, "a"}}, limits}});
  const auto count_entries = [&](std::vector<QuotaFilter> filters, bool is_strict) {
    return client.call_broker(DescribeClientQuotasRequest{std::move(filters), is_strict})
        .entries.value()
        .size();
  };
  EXPECT_EQ(count_entries({}, false), 3);
  EXPECT_EQ(count_entries({{"client-id", kMatchName, "a"}}, false), 2);
  EXPECT_EQ(count_entries({{"client-id", kMatchName, "a"}}, true), 1);
  EXPECT_EQ(count_entries({{"user", kMatchAny}}, false), 2);
  EXPECT_EQ(count_entries({{"user", kMatchDefault}}, false), 1);
  EXPECT_EQ(client.call_broker(DescribeClientQuotasRequest{{{"ip", kMatchAny}}}).error,
            kInvalidRequest);
}

TEST_F(Quotas, AlterRefusesOnlyInvalidEntries) {
  const std::vector<QuotaOperation> operations{{"request_rate", 2.5}};
  const AlterClientQuotasResponse response = client.call_broker(AlterClientQuotasRequest{
      {{{{"user", "valid"}}, operations},
       {{{"user", "repeated"}}, operations},
       {{{"user", "repeated"}}, operations},
       {{{"ip", "127.0.0.1"}}, operations},
       {{{"user", "\xff"}}, operations},
       {{{"user", "key"}}, {{"unknown", 1}}},
       {{{"user", "value"}}, {{"request_rate", std::numeric_limits<double>::quiet_NaN()}}}}});
  EXPECT_EQ(response.entries.at(0).error, kNoError);
  EXPECT_EQ(std::ranges::count(response.entries, kInvalidRequest, &AlteredQuota::error), 6);
  ASSERT_EQ(backend.quota_changes.size(), 1);
  EXPECT_EQ(backend.quota_changes[0].limits.at("request_rate"), 2.5);
}

}  // namespace
}  // namespace vrlog::kafka
