layercast_part(receiver USES layercast::phone)

add_executable(layercast-receiver program/main.cpp)
target_link_libraries(layercast-receiver PRIVATE layercast::receiver)
target_link_options(layercast-receiver PRIVATE -Wl,--as-needed,--gc-sections)
