package loadtag

// KafkaGroupMarkID is the follower ID whose mark is the random part of the names of one cluster's Kafka groups.
const KafkaGroupMarkID = "kafka-group"
