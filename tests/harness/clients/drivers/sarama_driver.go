// Drives sarama. kafka_clients.py defines the commands and events.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

type event map[string]any

var brokers = strings.Split(os.Getenv("KAFKA_BOOTSTRAP"), ",")

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[Value any](value Value, err error) Value {
	checkError(err)
	return value
}

func printEvent(kind string, fields event) {
	fields["kind"] = kind
	checkError(json.NewEncoder(os.Stdout).Encode(fields))
}

func makeConfig() *sarama.Config {
	config := sarama.NewConfig()
	// This release does not negotiate versions, and by default sends the message format of Kafka 0.8.
	config.Version = sarama.V2_2_0_0
	var security map[string]string
	checkError(json.Unmarshal([]byte(os.Getenv("KAFKA_SECURITY")), &security))
	if security != nil {
		authorities := x509.NewCertPool()
		authorities.AppendCertsFromPEM(requireValue(os.ReadFile(security["ca_file"])))
		config.Net.TLS.Enable = true
		config.Net.TLS.Config = &tls.Config{RootCAs: authorities}
		config.Net.SASL.Enable = true
		config.Net.SASL.User = security["user"]
		config.Net.SASL.Password = security["password"]
	}
	return config
}

func produceRecords(topic, codec string) {
	config := makeConfig()
	config.Producer.Return.Successes = true
	config.Producer.Compression = map[string]sarama.CompressionCodec{
		"gzip":   sarama.CompressionGZIP,
		"snappy": sarama.CompressionSnappy,
		"lz4":    sarama.CompressionLZ4,
	}[codec]
	producer := requireValue(sarama.NewSyncProducer(brokers, config))
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		value := sarama.StringEncoder(lines.Text())
		message := &sarama.ProducerMessage{Topic: topic, Key: value[:1], Value: value}
		if partition, offset, err := producer.SendMessage(message); err != nil {
			printEvent("failed", event{"error": err.Error()})
		} else {
			printEvent("acknowledged", event{"partition": partition, "offset": offset, "value": value})
		}
	}
	checkError(producer.Close())
}

type groupHandler struct{}

func (groupHandler) Setup(sarama.ConsumerGroupSession) error {
	printEvent("assigned", event{})
	return nil
}

func (groupHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (groupHandler) ConsumeClaim(
	session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim,
) error {
	for message := range claim.Messages() {
		session.MarkMessage(message, "")
		printEvent("consumed", event{
			"partition": message.Partition, "offset": message.Offset, "value": string(message.Value),
		})
	}
	return nil
}

func consumeRecords(topic, groupID string) {
	config := makeConfig()
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	group := requireValue(sarama.NewConsumerGroup(brokers, groupID, config))
	inputContext, cancel := context.WithCancel(context.Background())
	go func() {
		requireValue(io.ReadAll(os.Stdin))
		cancel()
	}()
	for inputContext.Err() == nil {
		if err := group.Consume(inputContext, []string{topic}, groupHandler{}); err != nil {
			printEvent("failed", event{"error": err.Error()})
			time.Sleep(100 * time.Millisecond)
		}
	}
	checkError(group.Close())
}

func connectAdmin() sarama.ClusterAdmin {
	return requireValue(sarama.NewClusterAdmin(brokers, makeConfig()))
}

func createTopic(topic, _ string) {
	admin := connectAdmin()
	detail := &sarama.TopicDetail{NumPartitions: 2, ReplicationFactor: 3}
	checkError(admin.CreateTopic(topic, detail, false))
}

func alterTopic(topic, _ string) {
	admin := connectAdmin()
	checkError(admin.CreatePartitions(topic, 3, nil, false))
	retention := "86400000"
	settings := map[string]*string{"retention.ms": &retention}
	checkError(admin.AlterConfig(sarama.TopicResource, topic, settings, false))
}

func describeCluster(topic, groupID string) {
	admin := connectAdmin()
	resource := sarama.ConfigResource{
		Type: sarama.TopicResource, Name: topic, ConfigNames: []string{"retention.ms"},
	}
	groups := []string{}
	for name := range requireValue(admin.ListConsumerGroups()) {
		groups = append(groups, name)
	}
	printEvent("described", event{
		"partition_count": len(requireValue(admin.DescribeTopics([]string{topic}))[0].Partitions),
		"retention":       requireValue(admin.DescribeConfig(resource))[0].Value,
		"groups":          groups,
		"member_count":    len(requireValue(admin.DescribeConsumerGroups([]string{groupID}))[0].Members),
	})
}

func deleteTopic(topic, _ string) {
	admin := connectAdmin()
	checkError(admin.DeleteTopic(topic))
}

func main() {
	sarama.Logger = log.Default()
	map[string]func(string, string){
		"produce_records":  produceRecords,
		"consume_records":  consumeRecords,
		"create_topic":     createTopic,
		"alter_topic":      alterTopic,
		"describe_cluster": describeCluster,
		"delete_topic":     deleteTopic,
	}[os.Args[1]](os.Args[2], os.Args[len(os.Args)-1])
}
