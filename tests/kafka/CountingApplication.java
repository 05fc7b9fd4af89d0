import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.TimeWindows;

/**
 * Counts the records of each key of "events", in a table and in windows of one day, and writes the
 * counts to "totals" and "windows". Arguments: the bootstrap addresses, the state directory and the
 * processing guarantee.
 */
public class CountingApplication {
  public static void main(String[] arguments) throws InterruptedException {
    Properties properties = new Properties();
    properties.put("application.id", "counter");
    properties.put("bootstrap.servers", arguments[0]);
    properties.put("state.dir", arguments[1]);
    properties.put("processing.guarantee", arguments[2]);
    properties.put("default.key.serde", Serdes.StringSerde.class);
    properties.put("default.value.serde", Serdes.StringSerde.class);
    // These only shorten the test's waits.
    properties.put("commit.interval.ms", 200);
    properties.put("group.instance.id", "only");

    StreamsBuilder builder = new StreamsBuilder();
    KGroupedStream<String, String> events =
        builder.<String, String>stream("events").groupBy((key, value) -> key);
    events.count().toStream().mapValues(count -> count.toString()).to("totals");
    events
        .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofDays(1)))
        .count()
        .toStream((window, count) -> window.key())
        .mapValues(count -> count.toString())
        .to("windows");
    KafkaStreams streams = new KafkaStreams(builder.build(), properties);
    Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
    streams.start();
    Thread.currentThread().join();
  }
}
