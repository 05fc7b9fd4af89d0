#include "bench/command/command.h"
#include "bench/drivers/drivers.h"

int main(int argument_count, char** arguments) {
  namespace bench = vrlog::bench;
  return bench::run_command(
      {arguments, arguments + argument_count},
      {{"kafka", bench::create_kafka_driver}, {"nats", bench::create_nats_driver}});
}
