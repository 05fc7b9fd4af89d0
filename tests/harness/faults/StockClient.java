import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.Scanner;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One Java client of a StockLoad. stock_client.py describes the interface. */
public class StockClient implements ConsumerRebalanceListener {
  static final int VALUE_SIZE = 100;
  static final int KEY_COUNT = 10_000;
  static final Thread inputReader = new Thread(() -> new Scanner(System.in).hasNext());
  static DataOutputStream samples;

  static void printEvent(String name, Object detail) {
    System.out.println(name + " " + System.nanoTime() + " " + detail);
  }

  static void writeSample(byte[] value, int partition, long offset) {
    if (samples.size() == 0) printEvent("active", "");
    try {
      samples.write(value, 0, Long.BYTES + Integer.BYTES);
      samples.writeInt(partition);
      samples.writeLong(offset);
      samples.writeLong(System.nanoTime());
    } catch (IOException error) {
      printEvent("failed", error);
    }
  }

  static void produceRecords(Properties config, String topic, int rate) {
    var serializer = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(config, serializer, serializer)) {
      int producerId = new Random().nextInt();
      for (long time = System.nanoTime(); inputReader.isAlive(); time += 1_000_000_000 / rate) {
        while (System.nanoTime() < time) LockSupport.parkNanos(1_000_000);
        byte[] key = Integer.toString((int) Math.pow(KEY_COUNT, Math.random())).getBytes();
        byte[] value = ByteBuffer.allocate(VALUE_SIZE).putLong(time).putInt(producerId).array();
        producer.send(new ProducerRecord<>(topic, key, value), (result, error) -> {
          if (error == null) writeSample(value, result.partition(), result.offset());
          else printEvent("failed", error);
        });
      }
    }
  }

  static void consumeRecords(Properties config, String topic) throws IOException {
    var deserializer = new ByteArrayDeserializer();
    var consumer = new KafkaConsumer<>(config, deserializer, deserializer);
    consumer.subscribe(List.of(topic), new StockClient());
    while (inputReader.isAlive()) {
      var records = consumer.poll(Duration.ofMillis(100));
      for (var record : records) writeSample(record.value(), record.partition(), record.offset());
      if (records.isEmpty()) samples.flush();
    }
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    printEvent("assigned", "");
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

  public static void main(String[] arguments) throws IOException {
    var config = new Properties();
    for (String item : List.of(arguments).subList(3, arguments.length)) {
      config.put(item.split("=", 2)[0], item.split("=", 2)[1]);
    }
    inputReader.setDaemon(true);
    inputReader.start();
    samples = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(arguments[2])));
    int rate = Integer.parseInt(arguments[1]);
    if (rate > 0) produceRecords(config, arguments[0], rate);
    else consumeRecords(config, arguments[0]);
    samples.close();
  }
}
