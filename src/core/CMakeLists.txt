# The parts go into the shared library as they are. Without interposition, that costs no speed.
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
add_compile_options(-fno-semantic-interposition)

# Each part depends only on those before it.
foreach(folder base field coding timeline channel scenario planner phone api)
  add_subdirectory(${folder})
endforeach()

if(LAYERCAST_TESTS)
  get_property(parts GLOBAL PROPERTY LAYERCAST_PARTS)
  list(TRANSFORM parts REPLACE "(.+)" "$<TARGET_FILE:\\1>")
  layercast_test(core-is-pure 1 ${PROJECT_SOURCE_DIR}/tests/core/check-purity ${CMAKE_NM} ${parts})

  # .ci/same-on-aarch64 compares what this prints on two architectures.
  add_executable(fingerprint ${PROJECT_SOURCE_DIR}/tests/portability/fingerprint.cpp)
  set_target_properties(fingerprint PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(fingerprint PRIVATE layercast::api layercast::phone)
endif()
