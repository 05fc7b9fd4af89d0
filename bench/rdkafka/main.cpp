#include "bench/command/command.h"
#include "bench/drivers/drivers.h"

int main(int argument_count, char** arguments) {
  return vrlog::bench::run_command({arguments, arguments + argument_count},
                                   {{"rdkafka", vrlog::bench::create_rdkafka_driver}});
}
