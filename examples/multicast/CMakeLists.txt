# A sender and a receiver over UDP multicast, built against an installed Layercast:
#
#   cmake -S . -B build -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build && ctest --test-dir build
cmake_minimum_required(VERSION 3.25)
project(multicast LANGUAGES CXX)

find_package(Layercast 0.6 REQUIRED)
find_package(Threads REQUIRED)

add_library(multicast_common STATIC arguments.cpp multicast_socket.cpp session.cpp)
target_link_libraries(multicast_common PUBLIC Layercast::core)

add_executable(multicast-send send.cpp)
target_link_libraries(multicast-send PRIVATE multicast_common Threads::Threads)

add_executable(multicast-receive receive.cpp)
target_link_libraries(multicast-receive PRIVATE multicast_common)

enable_testing()
add_test(NAME sends-a-file COMMAND bash ${CMAKE_CURRENT_SOURCE_DIR}/test.sh
  $<TARGET_FILE:multicast-send> $<TARGET_FILE:multicast-receive>)
set_tests_properties(sends-a-file PROPERTIES TIMEOUT 120)
